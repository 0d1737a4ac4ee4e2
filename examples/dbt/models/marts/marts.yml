models:
  - name: parcel_status
    description: Where each parcel was last seen. The tracking page looks parcels up here.
    columns:
      - name: parcel_id
        description: The number on the parcel's label.
        data_tests: [unique, not_null]
  - name: delayed_routes
    description: The fifty routes with the most parcels that are past their promised time.
    columns:
      - name: route_id
        data_tests: [unique]
  - name: parcels_per_hub
    description: The undelivered parcels that were last seen at each hub.
  - name: hourly_scans
    description: Each hub's scans by hour, for billing. An hour appears once no late scan can change it.

unit_tests:
  - name: delivered_parcels_are_at_no_hub
    model: parcels_per_hub
    given:
      - input: ref('parcel_status')
        rows:
          - { hub: Leeds, kind: arrived }
          - { hub: Leeds, kind: delivered }
    expect:
      rows:
        - { hub: Leeds, parcels: 1 }
