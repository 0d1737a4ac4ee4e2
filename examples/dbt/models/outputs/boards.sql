{{ config(materialized='sink') }}
from {{ ref('delayed_routes') }}, {{ ref('parcels_per_hub') }} into postgres ({{ erp_options() }}, schema = 'live')
