//go:build e2e

package faulttest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// makeSpreadRuns returns one point for each of enough streams to involve every owner.
func makeSpreadRuns(prefix string) (runs []client.Run) {
	for index := range 256 {
		points := series.Points{Times: []int64{1}, Values: []float64{2}}
		runs = append(runs, client.Run{Stream: series.Named(fmt.Sprint(prefix, index)), Points: points})
	}
	return runs
}

// startSmallProducers keeps so many producers active that all producers use aggregators.
func startSmallProducers(t *testing.T, connection *client.Client) (stop func()) {
	const producerCount = 45
	ctx, cancel := context.WithCancel(t.Context())
	runs := makeSpreadRuns("small/")
	for range producerCount {
		writer := connection.NewWriter(client.WriterOptions{})
		_, err := writer.Write(ctx, runs...)
		require.NoError(t, errors.Join(err, writer.Flush(ctx)))
		go task.System.Repeat(ctx, 500*time.Millisecond, func() { _, _ = writer.Write(ctx, runs...) })
	}
	return cancel
}

func (s *scenario) waitForAggregator() (name string) {
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		for _, node := range s.listRunning(localcluster.RoleNode) {
			_, metrics := s.sendHTTPRequest(ctx, node.Name, http.MethodGet, "/metrics", "")
			if !strings.Contains(metrics, "\nphasordb_node_aggregated_producers 0\n") {
				name = node.Name
				return nil
			}
		}
		return errors.New("no node aggregates")
	})
	return name
}

func TestFailedAggregatorIsReplacedAndOverwritesNothingWhenItResumes(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	stopProducers := startSmallProducers(t, s.connection)
	for range 3 {
		aggregator := s.waitForAggregator()
		s.waitForService()
		s.pause(aggregator)
		s.waitForService()
		s.resume(aggregator)
		s.waitForService()
	}
	s.kill(s.waitForAggregator())
	s.waitForService()
	stopProducers()
	s.finish()
}

func TestAggregatedProducerKeepsTheScopesAndTheNameOfItsToken(t *testing.T) {
	const nodeCount = 8
	t.Parallel()
	config := localcluster.Config{NodeCount: nodeCount, Secure: true}
	clustertest.ReserveCPUs(t, clustertest.ScaleCPUCount(clustertest.LightLoadCPUCount, config))
	secured := clustertest.Start(t, config)
	credentials := secured.Credentials()
	secret, err := security.CreateToken(credentials.TokensFile, "collector", []security.Scope{security.ScopeWrite})
	require.NoError(t, err)
	options := client.Options{TLS: credentials.Identity.NewAnonymousConfig(), Token: credentials.AdminToken}
	admin, err := client.Connect(t.Context(), secured.URL(), options)
	require.NoError(t, err)
	defer admin.Close()
	require.Eventually(t, func() bool { return len(admin.Owners()) == nodeCount }, recoveryTimeout, pollInterval)
	startSmallProducers(t, admin)
	time.Sleep(2 * security.ReloadInterval)

	var dialCount atomic.Int64
	options.Token = secret
	options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	collector, err := client.Connect(t.Context(), secured.URL(), options)
	require.NoError(t, err)
	defer collector.Close()
	// A writer has used an aggregator if it has dialed fewer nodes than it has written to.
	var writer *client.Writer
	runs, deadline := makeSpreadRuns("collected/"), time.Now().Add(recoveryTimeout)
	for writer == nil || dialCount.Swap(0) >= nodeCount/2 {
		require.True(t, time.Now().Before(deadline), "every writer connects to its owners")
		writer = collector.NewWriter(client.WriterOptions{RetryTimeout: recoveryTimeout})
		_, err = writer.Write(t.Context(), runs...)
		require.NoError(t, errors.Join(err, writer.Flush(t.Context())))
	}

	ack, err := writer.DeleteStream(t.Context(), runs[0].Stream)
	require.NoError(t, err)
	err = ack.Wait(t.Context())
	require.True(t, series.HasCode(err, series.CodeForbidden), "the deletion returned %v", err)
	require.ErrorContains(t, err, `token "collector"`)
	actual, err := admin.Raw(t.Context(), runs[0].Stream.ID, series.AllTime)
	require.NoError(t, err)
	require.Equal(t, runs[0].Points, actual)
}
