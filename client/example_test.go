package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// This example needs a cluster, such as the one of "phasordb dev".
func Example() {
	ctx := context.Background()
	connection, err := client.Connect(ctx, "http://127.0.0.1:8420", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close()

	stream, now := series.Named("site/pmu/frequency"), time.Now().UnixNano()
	points := series.Points{Times: []int64{now, now + 8_333_333}, Values: []float64{60.001, 59.998}}
	ack, err := connection.NewWriter(client.WriterOptions{}).Write(ctx, client.Run{Stream: stream, Points: points})
	if err == nil {
		err = ack.Wait(ctx)
	}
	if err != nil {
		log.Fatal(err)
	}

	windows, err := connection.Windows(ctx, stream.ID, series.Interval{Start: now, End: series.EndOfTime}, time.Second)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(windows[0].Count, windows[0].Min, windows[0].Max)
}
