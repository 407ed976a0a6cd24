// Command releasedclient is built on the Go client of an earlier release. Until its standard
// input ends, it writes and reads a cluster, and prints a line for each round. Its arguments are the URL,
// the prefix of its streams, and its RetryTimeout. It exits with the code 1 at the first error or wrong answer.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

const (
	streamCount   = 16
	roundInterval = 20 * time.Millisecond
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func computeValue(round int64, streamIndex int) float64 {
	return float64(round*streamCount) + float64(streamIndex)
}

func main() {
	var isStopping atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		isStopping.Store(true)
	}()
	ctx := context.Background()
	connection, err := client.Connect(ctx, os.Args[1], client.Options{})
	exitOnError(err)
	streams, ids := make([]series.Stream, streamCount), make([]series.StreamID, streamCount)
	for index := range streams {
		streams[index] = series.Named(fmt.Sprintf("%s/%d", os.Args[2], index))
		ids[index] = streams[index].ID
	}
	retryTimeout, err := time.ParseDuration(os.Args[3])
	exitOnError(err)
	set, err := connection.NewWriter(client.WriterOptions{RetryTimeout: retryTimeout}).NewStreamSet(streams)
	exitOnError(err)
	for round := int64(0); !isStopping.Load(); round++ {
		values := make([]float64, streamCount)
		for index := range values {
			values[index] = computeValue(round, index)
		}
		ack, err := set.Write(ctx, []int64{round}, values)
		exitOnError(err)
		if err := ack.Wait(ctx); err != nil {
			log.Fatalf("%v (retryable=%t)", err, series.AsError(err).Retryable())
		}
		exitOnError(checkPoints(ctx, connection, ids, round+1))
		fmt.Println("round", round)
		time.Sleep(roundInterval)
	}
	_, err = connection.Status(ctx)
	exitOnError(err)
}

func checkPoints(ctx context.Context, connection *client.Client, ids []series.StreamID, expectedCount int64) error {
	counts := make([]int64, len(ids))
	for part, err := range connection.ScanRaw(ctx, ids, series.AllTime) {
		if err != nil {
			return err
		}
		for index, actualTime := range part.Data.Times {
			round, actualValue := counts[part.StreamIndex], part.Data.Values[index]
			if actualTime != round || actualValue != computeValue(round, part.StreamIndex) {
				return fmt.Errorf("point %d of stream %d is (%d, %v)", round, part.StreamIndex, actualTime, actualValue)
			}
			counts[part.StreamIndex]++
		}
	}
	for index, count := range counts {
		if count != expectedCount {
			return fmt.Errorf("stream %d has %d points, expected %d", index, count, expectedCount)
		}
	}
	return nil
}
