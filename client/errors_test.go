package client_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func requireError(t *testing.T, err error, code series.Code, cause error, mayBeStored bool) {
	t.Helper()
	actual, isTyped := err.(*series.Error) //nolint:errorlint // The error itself must have this type.
	if !isTyped || actual.Code != code || actual.MayBeStored != mayBeStored || !errors.Is(err, cause) {
		t.Fatalf("the error is %#v, expected a *series.Error with code=%s, cause=%q and mayBeStored=%v",
			err, code, cause, mayBeStored)
	}
}

func getError[T any](_ T, err error) error { return err }

func getLastError[T any](results iter.Seq2[T, error]) (last error) {
	for _, err := range results {
		last = err
	}
	return last
}

// callOperations returns the error of each kind of operation, by name.
func (c *scriptedCluster) callOperations(ctx context.Context) map[string]error {
	writer, stream := c.client.NewWriter(client.WriterOptions{}), c.streams[0]
	ids := []series.StreamID{stream.ID}
	set, err := writer.NewStreamSet(c.streams[:])
	if err != nil {
		c.t.Fatal(err)
	}
	_, _, findError := c.client.FindStreams(ctx, series.StreamFilter{}, 0)
	return map[string]error{
		"Write":           getError(writer.Write(ctx, c.makeRun(0, 1))),
		"StreamSet.Write": getError(set.Write(ctx, []int64{1}, []float64{1, 2})),
		"DeleteInterval":  getError(writer.DeleteInterval(ctx, stream, series.AllTime)),
		"DeleteStream":    getError(writer.DeleteStream(ctx, stream)),
		"Raw":             getError(c.client.Raw(ctx, stream.ID, series.AllTime)),
		"ScanRaw":         getLastError(c.client.ScanRaw(ctx, ids, series.AllTime)),
		"Windows":         getError(c.client.Windows(ctx, stream.ID, series.AllTime, time.Hour)),
		"Join":            getLastError(c.client.Join(ctx, ids, series.AllTime, 0)),
		"Latest":          getError(c.client.Latest(ctx, ids)),
		"FindStreams":     findError,
		"Status":          getError(c.client.Status(ctx)),
		"Verify":          getError(c.client.Verify(ctx, client.VerifyOptions{Ranges: []uint32{0}})),
		"SetRetention":    c.client.SetRetention(ctx, 0),
	}
}

func TestOperationWithAnEndedContextWrapsItsError(t *testing.T) {
	c := startScriptedCluster(t)
	canceled, cancel := context.WithCancel(c.ctx)
	cancel()
	expired, cancel := context.WithTimeout(c.ctx, 0)
	defer cancel()
	writer := c.client.NewWriter(client.WriterOptions{})
	pending := c.writePoint(writer, 0, 1)
	for _, ctx := range []context.Context{canceled, expired} {
		failures := c.callOperations(ctx)
		failures["Connect"] = getError(client.Connect(ctx, "http://"+c.nodes[0].address, client.Options{}))
		for name, err := range failures {
			t.Run(name, func(t *testing.T) { requireError(t, err, series.CodeUnavailable, ctx.Err(), false) })
		}
		requireError(t, pending.Wait(ctx), series.CodeUnavailable, ctx.Err(), true)
		requireError(t, writer.Flush(ctx), series.CodeUnavailable, ctx.Err(), true)
	}
}

func TestOperationOfAClosedClientReturnsErrClosed(t *testing.T) {
	c := startScriptedCluster(t)
	pending := c.writePoint(c.client.NewWriter(client.WriterOptions{}), 0, 1)
	c.client.Close()
	for name, err := range c.callOperations(c.ctx) {
		t.Run(name, func(t *testing.T) { requireError(t, err, series.CodeClosed, client.ErrClosed, false) })
	}
	requireError(t, pending.Wait(c.ctx), series.CodeClosed, client.ErrClosed, false)
}
