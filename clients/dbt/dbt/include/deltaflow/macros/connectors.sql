{#
  A source or a sink. The model's text is what follows the name in CREATE SOURCE or CREATE SINK.
  One that exists is never created again, because it would lose its position, and read or write everything twice.
#}

{% materialization source, adapter='deltaflow' %}
  {{ return(deltaflow_build_connector('source')) }}
{% endmaterialization %}

{% materialization sink, adapter='deltaflow' %}
  {{ return(deltaflow_build_connector('sink')) }}
{% endmaterialization %}

{% macro deltaflow_build_connector(kind) %}
  {# A connector is in no schema, so the schema goes into its name, and each target gets its own. #}
  {% set name = this.identifier if this.schema == 'public' else this.schema ~ '_' ~ this.identifier %}
  {% set statement_text = 'create ' ~ kind ~ ' ' ~ adapter.quote(name) ~ '\n' ~ sql %}
  {% set listing = 'show ' ~ kind ~ 's' %}
  {% do deltaflow_begin() %}

  {% set existing = adapter.rows_after(none, listing) | selectattr('name', '==', name) | list %}
  {% if existing %}
    {# An archive's tables outlive it and would be in the way, so its model is tried under another name. #}
    {% set is_archive = existing[0].system == 'archive' %}
    {% set trial = 'dbt_trial_of_archive' if is_archive else name %}
    {% set again = 'drop ' ~ kind ~ ' ' ~ adapter.quote(name) ~ '; create ' ~ kind ~ ' ' ~ adapter.quote(trial) ~ '\n' ~ sql %}
    {% set wanted = adapter.rows_after(again, listing) | selectattr('name', '==', trial) | first %}
    {# A PostgreSQL source learns its tables only once it runs. #}
    {% set compared = ['system', 'views'] + ([] if is_archive else ['address', 'resource']) + (['tables'] if wanted.get('tables') else []) %}
    {% for column in compared if wanted.get(column) != existing[0].get(column) %}
      {% do exceptions.raise_compiler_error(
        'The ' ~ kind ~ ' "' ~ name ~ '" differs from its model in its ' ~ column ~ '. Change it with ALTER, or drop it yourself.'
      ) %}
    {% endfor %}
    {% set options = 'select name, options from pg_df_connectors' %}
    {% set stated = adapter.rows_after(again, options) | selectattr('name', '==', trial) | first %}
    {% if stated.options != (adapter.rows_after(none, options) | selectattr('name', '==', name) | first).options %}
      {% do exceptions.raise_compiler_error(
        'The archive "' ~ name ~ '" differs from its model in its retention. Change that with ALTER TABLE ' ~ existing[0].resource ~ '.'
        if is_archive else
        'The ' ~ kind ~ ' "' ~ name ~ '" differs from its model in its options. Change it with ALTER, or drop it yourself.'
      ) %}
    {% endif %}
    {% call noop_statement('main', 'EXISTS', 'EXISTS') %}{{ statement_text }}{% endcall %}
  {% else %}
    {% set after = adapter.rows_after(statement_text, listing) or [] %}
    {% for wanted in after if wanted.name == name and wanted.get('tables') %}
      {% for other in after if other.name != name and (other.address, other.resource, other.tables) == (wanted.address, wanted.resource, wanted.tables) %}
        {% do exceptions.raise_compiler_error(
          'The source "' ~ other.name ~ '" copies that topic into that table already, so each record would count twice. Give the model its former name.'
        ) %}
      {% endfor %}
    {% endfor %}
    {% call statement('main') %}{{ statement_text }}{% endcall %}
  {% endif %}

  {% do run_hooks(post_hooks, inside_transaction=true) %}
  {% do adapter.commit() %}
  {% do adapter.wait_for_connector(kind, name) %}
  {% do run_hooks(post_hooks, inside_transaction=false) %}
  {{ return({'relations': []}) }}
{% endmacro %}
