//! sqlx: a pool, an enum, a transaction, and migrations.

use std::path::Path;

use sqlx::PgPool;
use sqlx::migrate::Migrator;

#[derive(Debug, sqlx::Type)]
#[sqlx(type_name = "state", rename_all = "lowercase")]
enum State {
    Booked,
    Moving,
    Delivered,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let pool = PgPool::connect(&std::env::var("DATABASE_URL")?).await?;
    let query = sqlx::query_as("SELECT parcel_id, state, doors FROM parcels WHERE state <> $1 ORDER BY 1");
    let parcels: Vec<(i64, State, Option<Vec<i32>>)> = query.bind(State::Booked).fetch_all(&pool).await?;
    println!("{parcels:?}");

    // There are no advisory locks, so the migrator must do without.
    let mut migrator = Migrator::new(&*Path::new(env!("CARGO_MANIFEST_DIR")).join("migrations")).await?;
    migrator.set_locking(false);
    migrator.run(&pool).await?;
    migrator.run(&pool).await?;
    let mut transaction = pool.begin().await?;
    sqlx::query("INSERT INTO notes VALUES ($1, $2)").bind(1).bind("wet").execute(&mut *transaction).await?;
    transaction.commit().await?;
    println!("{}", sqlx::query_scalar::<_, String>("SELECT words FROM notes").fetch_one(&pool).await?);
    sqlx::query("DROP TABLE notes, _sqlx_migrations").execute(&pool).await?;
    Ok(())
}
