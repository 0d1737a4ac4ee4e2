//! What clients see of `deltaflow serve`: real requests, from real clients, to the real engine.

mod archives;
mod backups;
mod client;
mod commands;
mod documents;
mod function_reference;
mod ingest;
mod intruders;
mod limits;
mod live;
mod lookups;
mod many_clients;
mod openings;
mod operations;
mod other_customers;
mod planning;
mod postgres;
mod readiness;
mod releases;
mod restart;
mod roles;
mod routes;
mod sql;
mod suspension;
mod tls;
mod views;
