marrow:
  target: local
  outputs:
    local:
      type: deltaflow
      host: "{{ env_var('DELTAFLOW_HOST', '127.0.0.1') }}"
      port: "{{ env_var('DELTAFLOW_PORT', '7432') | int }}"
      password: "{{ env_var('DELTAFLOW_TOKEN', '') }}"
      schema: marrow
      threads: 4
