package collector

import (
	"os"
	"regexp"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestMetricsCoverTheAlertRules(t *testing.T) {
	_, device := listenTCP(t)
	registry := prometheus.NewRegistry()
	require.NoError(t, registry.Register(startCollector(t, memfs.New(), nil, device)))
	families, err := registry.Gather()
	require.NoError(t, err)
	isExported := map[string]bool{}
	for _, family := range families {
		isExported[family.GetName()] = true
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`phasordb_collect_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Error("no alert rule uses a metric of the collector")
	}
	for _, name := range names {
		if !isExported[name] {
			t.Errorf("an alert rule uses %s, which the collector does not export", name)
		}
	}
}
