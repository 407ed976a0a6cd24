//go:build e2e

package operationstest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// damageNames changes both copies of the metadata list of the range of a stream, and empties the cache of the only node.
func (c *testCluster) damageNames(name string) {
	root, node := c.readRoot(name), localcluster.NodeName(0)
	c.Apply(c.Kill, node)
	flipObjectBit(c.t, c.listObjects(root.Metadata.Object)[0], int(root.Metadata.Offset))
	flipObjectBit(c.t, c.listObjects(root.LocateMetadataCopy().Object)[0], int(root.LocateMetadataCopy().Offset))
	c.Apply(c.Restart, node)
}

func TestStatusNamesTheDamageForWhichAWriteWaits(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	connection := c.ConnectClient(t.Context())
	startWrite := func() *client.Ack {
		run := client.Run{Stream: series.Stream{ID: series.StreamID{1}, Name: "own"}, Points: series.Points{Times: []int64{1}, Values: []float64{1}}}
		ack, err := connection.NewWriter(client.WriterOptions{RetryTimeout: 5 * time.Minute}).Write(t.Context(), run)
		require.NoError(t, err)
		return ack
	}
	require.NoError(t, startWrite().Wait(t.Context()))
	c.flushNodes()
	c.damageNames("own")
	ack := startWrite()
	waitForProblems(t, c.URL(), "damage_blocks_writes")
	_, err := connection.Verify(t.Context(), client.VerifyOptions{Ranges: []uint32{0}, DropDamage: true})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	c.waitUntilNoProblems()
}

// A tag in the damaged list could name any stream as a status stream, whose words must outlast the points.
func TestKnownIssueDamagedNamesStopTheStatisticsOfAllRanges(t *testing.T) {
	const rangeCount, damagedName, intactName = 64, "a", "b"
	require.NotEqual(t, series.RangeOf(series.IDFromName(damagedName), rangeCount), series.RangeOf(series.IDFromName(intactName), rangeCount))
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: rangeCount})
	connection := c.ConnectClient(t.Context())
	c.writeNoise(connection, damagedName, 0, 10)
	c.writeNoise(connection, intactName, 0, 10)
	c.damageNames(damagedName)
	require.NoError(t, connection.SetRetentionRule(t.Context(), series.RetentionRule{RawAge: time.Hour, StatisticsWidth: time.Minute}))
	var stall error
	waitUntil(t, "the points expire, or a pass fails", func() bool {
		hasFailed := c.CountLogEntries(localcluster.NodeName(0), "some points could not expire") > 0
		stall = nil
		if points, _ := connection.Raw(t.Context(), series.IDFromName(intactName), series.AllTime); len(points.Times) > 0 {
			stall = errors.New("the points of the intact range remain")
		}
		return hasFailed || stall == nil
	})
	expectedfailure.RequireFailure(t, stall, "intact range remain")
}
