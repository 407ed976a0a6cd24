package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/producer"
)

func TestRouteSourcesAreInDifferentFailureDomains(t *testing.T) {
	for _, locations := range [][]string{{"h1", "h1", "h1", "h2"}, {"r1/h1", "r1/h2", "r1/h3", "r2/h4"}} {
		var routes []producer.Route
		for index, location := range locations {
			owner := &producer.Owner{Address: string(rune('a' + index)), Location: location}
			routes = append(routes, producer.Route{Owner: owner})
		}
		for range 50 {
			watcher := newRouteWatcher(nil, []string{"alias"})
			watcher.current.Store(&routeTable{routes: producer.NewRouteTable(routes)})
			sources := []string{watcher.chooseSource(0, true), watcher.chooseSource(1, true), watcher.chooseSource(2, true)}
			require.Contains(t, sources, "d")
			require.NotContains(t, sources, "alias")
		}
	}
}
