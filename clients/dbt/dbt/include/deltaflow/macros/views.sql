{#
  Views are replaced in place, by CREATE OR REPLACE, so readers, subscribers, sinks and dependent views carry on.
  A view whose query and columns are unchanged is left alone, and so keeps its state and its history.
#}

{% materialization view, adapter='deltaflow' %}
  {{ return(deltaflow_build_view('view')) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='deltaflow' %}
  {{ return(deltaflow_build_view('materialized_view')) }}
{% endmaterialization %}

{# A table or an incremental model stores a query's result. A materialized view does too, and keeps it up to date. #}

{% materialization table, adapter='deltaflow' %}
  {{ return(deltaflow_build_view('materialized_view')) }}
{% endmaterialization %}

{% materialization incremental, adapter='deltaflow' %}
  {% if model.batch %}
    {% set batch, text, shift = model.batch, render(model.raw_code), modules.datetime.timedelta(days=400, hours=1) %}
    {% do model.update(batch={'id': '', 'event_time_start': batch.event_time_start + shift, 'event_time_end': batch.event_time_end + shift}) %}
    {% if render(model.raw_code) != text %}
      {% do exceptions.raise_compiler_error(this ~ " names the bounds of a microbatch, and a view would keep them. Leave them out.") %}
    {% endif %}
    {% do model.update(batch=batch) %}
  {% endif %}
  {{ return(deltaflow_build_view('materialized_view')) }}
{% endmaterialization %}

{% macro deltaflow_build_view(type) %}
  {% set relation = this.incorporate(type=type) %}
  {% set existing = load_cached_relation(this) %}
  {% set kind = type | replace('_', ' ') %}
  {% if existing and existing.is_table %}
    {% do exceptions.raise_compiler_error(this ~ " is a table, whose rows may exist nowhere else. Drop it yourself, or rename the model.") %}
  {% endif %}
  {% if config.get('contract').enforced %}
    {% do get_assert_columns_equivalent(sql) %}
  {% endif %}
  {% set statement_text %}
    create or replace {{ kind }} {{ relation }} as
    {{ sql }}
    {{ 'emit final' if config.get('emit_final') }}
  {% endset %}
  {% do deltaflow_begin() %}

  {% set is_unchanged = false %}
  {% if existing and existing.type != type %}
    {% do deltaflow_drop_for_full_refresh(existing, "it changes between a view and a materialized view") %}
  {% elif existing %}
    {# The same text may read other columns than it did, by an inner `*` or a whole row, if a table has gained some. It also
       means something else in another time zone or date order. #}
    {% set description %}
      select *, array(
        select class::regclass::text || ' ' || positions from pg_df_dependencies where view_oid = {{ deltaflow_oid(relation) }} order by 1
      ) as read_columns,
      (select time_zone || ' ' || date_order from pg_df_classes where oid = {{ deltaflow_oid(relation) }}) as local_time
      from ({{ deltaflow_describe(relation) }}) as described
      order by attnum
    {% endset %}
    {% set wanted = adapter.rows_after(statement_text, description) %}
    {% if wanted is none %}
      {% do deltaflow_drop_for_full_refresh(existing, "a view that reads it would no longer be valid") %}
    {% else %}
      {% set is_unchanged = not should_full_refresh() and wanted == adapter.rows_after(none, description) %}
    {% endif %}
  {% endif %}

  {% if is_unchanged %}
    {% call noop_statement('main', 'UNCHANGED', 'UNCHANGED') %}{{ statement_text }}{% endcall %}
  {% else %}
    {% call statement('main') %}{{ statement_text }}{% endcall %}
  {% endif %}
  {{ return(deltaflow_finish(relation)) }}
{% endmacro %}

{% macro deltaflow_drop_for_full_refresh(existing, reason) %}
  {% if not should_full_refresh() %}
    {% do exceptions.raise_compiler_error(
      existing ~ " cannot be replaced in place, because " ~ reason ~ ". Use --full-refresh to drop it and all that reads it."
    ) %}
  {% endif %}
  {% do deltaflow_drop_sparing_sinks(existing) %}
{% endmacro %}
