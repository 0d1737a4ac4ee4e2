fixed:
  type: deltaflow
prompts:
  host:
    hint: the address of a gateway
    default: localhost
  port:
    type: int
    default: 7432
  user:
    hint: the name of a token of the role admin
    default: deltaflow
  password:
    hint: the token's secret
    default: ""
    hide_input: true
  schema:
    default: public
  threads:
    type: int
    default: 4
