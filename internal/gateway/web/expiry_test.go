//go:build e2e

package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestPlotShowsExpiredPeriod(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ExtraArgs: map[localcluster.Role][]string{localcluster.RoleNode: {"--flush-interval=150ms"}}})
	connection := connectClient(t, cluster.URL(), client.Options{})
	var points series.Points
	for index := range int64(20_000) {
		points.Times, points.Values = append(points.Times, firstTime+index*1e7), append(points.Values, 7231.5)
	}
	clustertest.WriteRun(t, connection, series.RunID{}, "a/V", points.Times, points.Values)
	require.NoError(t, connection.SetRetentionRule(t.Context(), series.RetentionRule{RawAge: time.Hour, StatisticsWidth: time.Second}))
	require.Eventually(t, func() bool {
		_, hasPoints, err := connection.Extent(t.Context(), []series.StreamID{series.IDFromName("a/V")})
		return err == nil && !hasPoints
	}, time.Minute, 50*time.Millisecond)
	for name, end := range map[string]string{"FewPoints": "12:26:45.5", "ManyPoints": "12:29:45.5"} {
		t.Run(name, func(t *testing.T) {
			page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+"/#explorer?stream=a/V&start=2020-09-13T12:26:42.5Z&end=2020-09-13T"+end+"Z")
			page.waitForText("body", "231.5")
		})
	}
	t.Run("QuantityWithConflicts", func(t *testing.T) {
		require.NoError(t, connection.SetRetentionRule(t.Context(), series.RetentionRule{Prefix: "b/"}))
		for index := range int64(2) {
			clustertest.WriteRun(t, connection, series.MakeRunID(index+1, 0), "b/V", []int64{firstTime}, []float64{float64(index)})
		}
		page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL+`/#explorer?quantity="a/V"-"b/V"&start=2020-09-13T12:26:39Z&end=2020-09-13T12:26:41Z`)
		page.waitForText("#plot-warning", "conflicting values.* have expired")
	})
}
