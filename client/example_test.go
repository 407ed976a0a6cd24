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

func ExampleStreamSet_Write() {
	ctx := context.Background()
	var connection *client.Client // From client.Connect.
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()

	set, err := writer.NewStreamSet([]series.Stream{series.Named("site/pmu/VA_MAG"), series.Named("site/pmu/VA_ANG")})
	if err != nil {
		log.Fatal(err)
	}
	start := time.Now().UnixNano()
	acks := make([]*client.Ack, 120)
	for frameIndex := range acks {
		// Write does not wait for the acknowledgement of the previous frame.
		acks[frameIndex], err = set.Write(ctx, []int64{start + int64(frameIndex)*8_333_333}, []float64{7199.5, -12.25})
		if err != nil {
			log.Fatal(err)
		}
	}
	for _, ack := range acks {
		if err := ack.Wait(ctx); err != nil {
			log.Fatal(err)
		}
	}
}

func ExampleClient_ScanRaw() {
	var connection *client.Client // From client.Connect.
	ids := []series.StreamID{series.Named("site/pmu/VA_MAG").ID, series.Named("site/pmu/VA_ANG").ID}
	pointCounts := make([]int, len(ids))
	for part, err := range connection.ScanRaw(context.Background(), ids, series.AllTime) {
		if err != nil {
			log.Fatal(err) // The result is incomplete.
		}
		pointCounts[part.StreamIndex] += len(part.Data.Times)
	}
	fmt.Println(pointCounts)
}
