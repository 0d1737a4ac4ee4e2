{# The steps that the materializations share, and the few of PostgreSQL's macros that must differ. #}

{% macro deltaflow_begin() %}
  {% do run_hooks(pre_hooks, inside_transaction=false) %}
  {% call statement('begin') %}begin{% endcall %}
  {% do run_hooks(pre_hooks, inside_transaction=true) %}
{% endmacro %}

{# The definition commits by itself. Only then does a replacement catch up before it takes over from the old view. #}
{% macro deltaflow_finish(relation) %}
  {% do adapter.commit() %}
  {% call statement('begin') %}begin{% endcall %}
  {% do deltaflow_keep_indexes(relation) %}
  {% do apply_grants(relation, config.get('grants'), should_revoke=true) %}
  {% do persist_docs(relation, model) %}
  {% do run_hooks(post_hooks, inside_transaction=true) %}
  {% do adapter.commit() %}
  {% do run_hooks(post_hooks, inside_transaction=false) %}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# A query for all that defines a table or a view, with a row for each column. #}
{% macro deltaflow_describe(relation) %}
  select attnum, attname as name, format_type(atttypid, atttypmod) as type, attnotnull, reloptions, pg_get_viewdef(attrelid) as query,
    (select adbin from pg_attrdef where adrelid = attrelid and adnum = attnum) as default_value,
    array(select pg_get_constraintdef(oid) from pg_constraint where conrelid = attrelid order by 1) as constraints
  from pg_attribute join pg_class on pg_class.oid = attrelid
  where attrelid = {{ deltaflow_oid(relation) }}
  order by attnum
{% endmacro %}

{% macro deltaflow_oid(relation) -%}
  {{ dbt.string_literal(dbt.escape_single_quotes(relation.render())) }}::regclass
{%- endmacro %}

{# Drops a table or a view and all that read it, but fails if that would take a sink, which would lose its position. #}
{% macro deltaflow_drop_sparing_sinks(relation) %}
  {% set left = adapter.rows_after(get_drop_sql(relation), 'show sinks') | map(attribute='name') | list %}
  {% for sink in adapter.rows_after(none, 'show sinks') if sink.name not in left %}
    {% do exceptions.raise_compiler_error(
      'Dropping ' ~ relation ~ ' would drop the sink "' ~ sink.name ~ '", which would lose its position. Drop the sink yourself first.'
    ) %}
  {% endfor %}
  {% do adapter.drop_relation(relation) %}
{% endmacro %}

{# An index is named after its definition, so one that is still wanted is kept. Those that dbt did not name are left alone. #}
{% macro deltaflow_keep_indexes(relation) %}
  {% set prefix = relation.identifier ~ '__dbt_' %}
  {% set wanted = {} %}
  {% for index in config.get('indexes') or [] %}
    {% if index.get('unique') %}
      {% do exceptions.raise_compiler_error("An index cannot be unique. Use the test `unique` instead.") %}
    {% endif %}
    {% set definition = 'using ' ~ (index.get('type') or 'btree') ~ ' (' ~ index['columns'] | join(', ') ~ ')' %}
    {% do wanted.update({prefix ~ local_md5(definition)[:8]: definition}) %}
  {% endfor %}
  {% set listing %}
    select indexname from pg_indexes where schemaname = '{{ relation.schema }}' and tablename = '{{ relation.identifier }}'
  {% endset %}
  {% for (name,) in run_query(listing).rows if name.startswith(prefix) and name not in wanted %}
    {% do run_query('drop index ' ~ adapter.quote(relation.schema) ~ '.' ~ adapter.quote(name)) %}
  {% endfor %}
  {% for name, definition in wanted.items() %}
    {% do run_query('create index if not exists ' ~ adapter.quote(name) ~ ' on ' ~ relation ~ ' ' ~ definition) %}
  {% endfor %}
{% endmacro %}

{# There are no temporary tables. Ordinary ones serve, and are dropped once they have been used. #}
{% macro deltaflow__make_temp_relation(base_relation, suffix) %}
  {{ return(postgres__make_relation_with_suffix(base_relation, suffix, dstring=true)) }}
{% endmacro %}

{% macro deltaflow__create_table_as(temporary, relation, sql) %}
  {{ postgres__create_table_as(false, relation, sql) }}
{% endmacro %}

{% macro deltaflow__post_snapshot(staging_relation) %}
  {% call statement('drop_staging') %}drop table {{ staging_relation }}{% endcall %}
  {% do adapter.commit() %}
{% endmacro %}
