// pgx: a pool, a batch, and bulk copy.
package main

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	pool := must(pgxpool.New(ctx, ""))
	defer pool.Close()
	rows := must(pool.Query(ctx, "SELECT state, doors, extras FROM parcels WHERE parcel_id = ANY($1) ORDER BY 1", []int64{100, 102}))
	fmt.Println(must(pgx.CollectRows(rows, pgx.RowToMap)))

	hubs := pgx.CopyFromRows([][]any{{3, "Hull"}, {4, "Ely"}})
	fmt.Println(must(pool.CopyFrom(ctx, pgx.Identifier{"hubs"}, []string{"hub_id", "name"}, hubs)))

	batch := &pgx.Batch{}
	batch.Queue("SELECT name FROM hubs ORDER BY 1")
	batch.Queue("DELETE FROM hubs WHERE hub_id > $1", 2)
	results := pool.SendBatch(ctx, batch)
	defer results.Close()
	fmt.Println(must(pgx.CollectRows(must(results.Query()), pgx.RowTo[string])), must(results.Exec()))
}
