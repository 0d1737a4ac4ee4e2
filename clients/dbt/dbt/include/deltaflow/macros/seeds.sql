{# A seed replaces the rows of a table only if a constraint marks it as a seed's. A comment would not survive `persist_docs`. #}

{% macro deltaflow_mark_as_seed(relation) -%}
  alter table {{ relation }} add constraint dbt_seed check (true)
{%- endmacro %}

{% macro deltaflow__create_csv_table(model, agate_table) %}
  {% set creation = default__create_csv_table(model, agate_table) %}
  {% call statement('mark') %}{{ deltaflow_mark_as_seed(this) }}{% endcall %}
  {{ return(creation) }}
{% endmacro %}

{# A seed is loaded again by deleting its rows, so the views that read it get only the difference. TRUNCATE would rebuild them. #}
{% macro deltaflow__truncate_relation(relation) %}
  {% call statement('truncate_relation') %}delete from {{ relation }}{% endcall %}
{% endmacro %}

{# Even --full-refresh drops a seed only if its columns have changed, because the views that read it go with it. #}
{% macro deltaflow__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {% set mark = "select 1 from pg_constraint where conname = 'dbt_seed' and conrelid = " ~ deltaflow_oid(old_relation) %}
  {% if not adapter.rows_after(none, mark) %}
    {% do exceptions.raise_compiler_error(
      old_relation ~ " is a table, whose rows may exist nowhere else. Drop it yourself, or rename the seed. " ~
      "If the seed is to replace its rows, run: " ~ deltaflow_mark_as_seed(old_relation)
    ) %}
  {% endif %}
  {% if full_refresh %}
    {% set trial = make_intermediate_relation(old_relation) %}
    {% set creation %}
      create table {{ trial }} (
        {% for name in agate_table.column_names %}
          {{ adapter.quote_seed_column(name | string, model.config.get('quote_columns')) }}
          {{ model.config.get('column_types', {}).get(name, adapter.convert_type(agate_table, loop.index0)) }}{{ ',' if not loop.last }}
        {% endfor %}
      )
    {% endset %}
    {% set columns = 'select name, type from (%s) as described order by attnum' %}
    {% if adapter.rows_after(creation, columns % deltaflow_describe(trial)) != adapter.rows_after(none, columns % deltaflow_describe(old_relation)) %}
      {% do deltaflow_drop_sparing_sinks(old_relation) %}
      {{ return(create_csv_table(model, agate_table)) }}
    {% endif %}
  {% endif %}
  {{ return(default__reset_csv_table(model, false, old_relation, agate_table)) }}
{% endmacro %}

{# A seed that --full-refresh has kept has its indexes already. #}
{% macro deltaflow__create_indexes(relation) %}
  {% do deltaflow_keep_indexes(relation) %}
{% endmacro %}
