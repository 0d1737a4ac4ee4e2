{{ config(materialized='source') }}
from postgres ({{ erp_options() }}, publication = 'marrow')
