{#
  A table that producers or a Kafka source write to. The model's text is its columns and constraints.
  Its rows may exist nowhere else, so it is never dropped, even by --full-refresh. It may gain columns.
#}

{% materialization input_table, adapter='deltaflow' %}
  {% set relation = this.incorporate(type='table') %}
  {% set existing = load_cached_relation(this) %}
  {% if existing and not existing.is_table %}
    {% do exceptions.raise_compiler_error(this ~ " is a view. Drop it yourself, or rename the model.") %}
  {% endif %}
  {% do deltaflow_begin() %}

  {% set additions = [] %}
  {% if existing %}
    {% set trial = make_intermediate_relation(relation) %}
    {% set wanted = adapter.rows_after(deltaflow_create_input_table(trial), deltaflow_describe(trial)) %}
    {# Collations are not compared, since a table from before release 0.5.0 has no record of its own. #}
    {% set collation_query %}
      select coalesce(' collate ' || quote_ident(nullif(collname, 'default')), '') as clause
      from pg_attribute left join pg_collation on pg_collation.oid = attcollation
      where attrelid = {{ deltaflow_oid(trial) }} order by attnum
    {% endset %}
    {% for column in wanted[adapter.rows_after(none, deltaflow_describe(relation)) | length:] %}
      {% set collation = adapter.rows_after(deltaflow_create_input_table(trial), collation_query)[column.attnum - 1] %}
      {% do additions.append('add column ' ~ adapter.quote(column.name) ~ ' ' ~ column.type ~ collation.clause) %}
    {% endfor %}
    {% set alteration = 'alter table ' ~ relation ~ ' ' ~ additions | join(', ') if additions else none %}
    {% set altered = adapter.rows_after(alteration, deltaflow_describe(relation)) %}
    {# Adding a column keeps the rows where they are, and so gives the table a `partition_by` that its model may lack. #}
    {% for column in (altered or []) + wanted %}
      {% set options = [] %}
      {% for option in column.reloptions or [] if 'partition_by' in config.get('options', {}) or not option.startswith('partition_by=') %}
        {% do options.append(option) %}
      {% endfor %}
      {% do column.update(reloptions=options) %}
    {% endfor %}
    {% if altered != wanted %}
      {% do exceptions.raise_compiler_error(
        this ~ " differs from its model by more than plain columns at its end. Change it with ALTER TABLE, or drop it yourself."
      ) %}
    {% endif %}
  {% endif %}

  {% if existing and not additions %}
    {% call noop_statement('main', 'UNCHANGED', 'UNCHANGED') %}{{ deltaflow_create_input_table(relation) }}{% endcall %}
  {% else %}
    {% call statement('main') %}{{ alteration if existing else deltaflow_create_input_table(relation) }}{% endcall %}
  {% endif %}
  {{ return(deltaflow_finish(relation)) }}
{% endmaterialization %}

{% macro deltaflow_create_input_table(relation) %}
  create table {{ relation }} (
    {{ sql }}
  )
  {% for name, value in config.get('options', {}).items() %}
    {{ 'with (' if loop.first }}{{ name }} = {{ value if value is boolean else dbt.string_literal(value) }}{{ ')' if loop.last else ',' }}
  {% endfor %}
{% endmacro %}
