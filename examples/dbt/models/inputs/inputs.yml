sources:
  - name: erp
    description: The tables that the model `erp` replicates from PostgreSQL.
    schema: public
    tables:
      - name: routes
      - name: manifests

models:
  - name: scans
    description: One row for each time that a parcel passes a scanner. Trucks upload theirs up to six hours late.
    columns:
      - name: kind
        data_tests:
          - accepted_values:
              arguments: { values: [picked_up, arrived, departed, delivered, damaged, misrouted] }
      - name: hub_id
        data_tests:
          - relationships:
              arguments: { to: "ref('hubs')", field: hub_id }
