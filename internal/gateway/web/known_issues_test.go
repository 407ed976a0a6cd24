//go:build e2e

package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestExportBesideAQuantityHasTheStoredPoints(t *testing.T) {
	findChromium(t)
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	connection := connectClient(t, cluster.URL(), client.Options{})
	const second, skew = int64(time.Second), int64(300 * time.Microsecond)
	writePoints(t, connection, series.Named("north/V"), []int64{firstTime, firstTime + second, firstTime + 2*second}, []float64{7200, 5500, 7200})
	writePoints(t, connection, series.Named("north/status"), []int64{firstTime + second}, []float64{0x2000})
	writePoints(t, connection, series.Named("south/V"), []int64{firstTime + skew}, []float64{7100})

	page := openTab(t, cluster.Processes(localcluster.RoleNode)[0].HTTPURL)
	page.showStreams("north/V", "south/V")
	page.enterText("#quantity", `double=2 * "north/V"`)
	page.waitForText(".readout", "min 14,?400")
	exported := page.waitForCSVExport(`(?s)^time,.*14400\n.*14400\n$`)
	for _, expected := range []string{",5500,", "40.000300001Z"} { // A flagged minimum, and a time within the quantity's tolerance.
		var err error
		if !strings.Contains(exported, expected) {
			err = fmt.Errorf("the export lacks %q: %s", expected, exported)
		}
		expectedfailure.RequireFailure(t, err, "the export lacks")
	}
}
