{% macro erp_options() -%}
  host = '{{ env_var("ERP_HOST", "127.0.0.1:5432") }}', database = 'erp', username = 'deltaflow', password = SECRET erp
{%- endmacro %}
