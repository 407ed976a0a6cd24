package localcluster

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

func TestConcurrentClustersGetDistinctPortsAndKeepThem(t *testing.T) {
	configs, layouts := make([]Config, 8), make([]*layout, 8)
	var opening sync.WaitGroup
	for index := range configs {
		configs[index] = Config{DataDirectory: t.TempDir(), NodeCount: 64}
		opening.Go(func() {
			var err error
			if layouts[index], err = openLayout(configs[index]); err != nil {
				t.Error(err)
			}
		})
	}
	if opening.Wait(); t.Failed() {
		return
	}
	isUsed := map[int]bool{}
	for index, first := range layouts {
		for name, port := range first.Ports {
			if isUsed[port] || port >= 32768 {
				t.Errorf("cluster %d: port=%d of %s is ephemeral or used twice", index, port, name)
			}
			isUsed[port] = true
		}
		testport.RetainBlocks(t, first.PortBlocks)
		first.close()
		second, err := openLayout(Config{DataDirectory: configs[index].DataDirectory})
		if err != nil {
			t.Fatal(err)
		}
		defer second.close()
		if !maps.Equal(first.Ports, second.Ports) || second.NodeCount != 64 || second.RangeCount != 16384 {
			t.Errorf("the second layout is %+v, expected %+v", second, first)
		}
	}
}

func TestLayoutRejectsChangesThatWouldLoseData(t *testing.T) {
	for expected, config := range map[string]Config{
		"group size is fixed":        {JournalGroupSize: 5},
		"sites are fixed":            {Sites: Sites{Count: 3}},
		"coordinator count is fixed": {CoordinatorCount: 6},
		"3 with a witness":           {Sites: Sites{Count: 2, HasWitness: true}},
		"range count is fixed":       {RangeCount: 1},
		"journal groups hold data":   {JournalGroupCount: 1},
	} {
		stored := layout{Version: layoutVersion, NodeCount: 4, JournalGroupCount: 2, JournalGroupSize: 3, RangeCount: 64}
		if err := stored.applyConfig(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("applyConfig(%+v) returned %v, expected an error with %q", config, err, expected)
		}
	}
}

func TestSites(t *testing.T) {
	for name, test := range map[string]struct {
		sites Sites
		// expected has the counts of nodes, replicas and coordinators in each site.
		expected map[string][3]int
	}{
		"one":     {Sites{}, map[string][3]int{"": {4, 3, 3}}},
		"two":     {Sites{Count: 2}, map[string][3]int{"site-0": {2, 3, 3}, "site-1": {2, 3, 3}}},
		"three":   {Sites{Count: 3}, map[string][3]int{"site-0": {2, 2, 2}, "site-1": {2, 2, 2}, "site-2": {2, 2, 2}}},
		"witness": {Sites{Count: 3, HasWitness: true}, map[string][3]int{"site-0": {2, 2, 2}, "site-1": {2, 2, 2}, "site-2": {0, 2, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			stored := layout{Version: layoutVersion}
			for _, config := range []Config{{Sites: test.sites}, {}} { // A second start keeps the sites.
				if err := stored.applyConfig(config); err != nil {
					t.Fatal(err)
				}
				actual := map[string][3]int{}
				for _, process := range stored.describeProcesses(config, security.LocalCredentials{}) {
					site := string(process.Location.GetSite())
					counts := actual[site]
					counts[slices.Index(Roles, process.Role)]++
					actual[site] = counts
				}
				if !maps.Equal(actual, test.expected) {
					t.Errorf("the process counts are %v, expected %v", actual, test.expected)
				}
			}
		})
	}
}
