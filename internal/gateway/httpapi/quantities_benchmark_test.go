package httpapi

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// loadDevices writes three voltage phasors and a status word at 120 Hz for each device. The angles wrap
// every 100 s. Every 10 minutes, one device in 20 has a sag and then flagged zeros.
func (c benchmarkCluster) loadDevices(b *testing.B, prefix string, deviceCount, frameCount int, statusName string) {
	var streams []series.Stream
	addStream := func(device int, suffix string, tags map[string]string) {
		stream := series.Named(fmt.Sprintf("%s/%d/%s", prefix, device, suffix))
		stream.Tags = tags
		streams = append(streams, stream)
	}
	for device := range deviceCount {
		addStream(device, statusName, nil)
		for _, phase := range []string{"A", "B", "C"} {
			addStream(device, phase+".magnitude", map[string]string{"unit": "V", "nominal": "7200"})
			addStream(device, phase+".angle", map[string]string{"unit": "deg"})
		}
	}
	c.writeFrames(b, streams, frameCount, func(values []float64, frame int) []float64 {
		for device := range deviceCount {
			values = appendDeviceFrame(values, device, frame)
		}
		return values
	})
}

func appendDeviceFrame(values []float64, device, frame int) []float64 {
	level, status := 7200.0, 0.0
	switch step := frame % 72_000 / 10; {
	case device%20 == 0 && step == 3:
		level = 5000
	case device%20 == 0 && step == 6:
		level, status = 0, 0x8000
	}
	values = append(values, status)
	for phase := range 3 {
		angle := math.Remainder(0.03*float64(frame)-120*float64(phase), 360)
		values = append(values, float64(float32(level*(1+rand.Float64()/1000))), float64(float32(angle)))
	}
	return values
}

func BenchmarkQuantities(b *testing.B) {
	cluster := startBenchmarkCluster(b, 3)
	cluster.loadDevices(b, "second", 1, 120, "status")
	cluster.loadDevices(b, "day", 1, 120*86_400, "status")
	cluster.loadDevices(b, "fleet", 2000, 120*20, "status")
	cluster.loadDevices(b, "plain-second", 1, 120, "counter") // These have no status streams.
	cluster.loadDevices(b, "plain-fleet", 2000, 120*20, "counter")
	cluster.flush(b)
	timeQuery := func(name, query string) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				response, err := http.Get(cluster.url + strings.TrimPrefix(escapeQuery(query), "GET "))
				require.NoError(b, err)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(b, err)
				require.NoError(b, response.Body.Close())
				require.Equal(b, http.StatusOK, response.StatusCode)
			}
		})
	}
	for _, test := range [][2]string{
		{"Stored", `raw?stream=@/0/A.angle&format=arrow`},
		{"PerUnit", `raw?quantity=per_unit("@/0/A.magnitude")&format=arrow`},
		{"Unwrap", `raw?quantity=unwrap("@/0/A.angle")&format=arrow`},
		{"AngleDifference", `raw?quantity=angle_difference("@/0/A.angle", "@/0/B.angle")&format=arrow`},
		{"Power", `raw?quantity=real_power("@/0/A", phasor("@/0/B.magnitude" / 50, "@/0/B.angle"))&format=arrow`},
		{"Sequence", `raw?quantity=magnitude(positive_sequence("@/0/A", "@/0/B", "@/0/C"))&format=arrow`},
		{"Resampling", `join?prefix=@/0/A&rate=50&format=arrow`},
		{"ArithmeticMean", `windows?stream=@/0/A.angle&width=20s&mean=arithmetic`},
		{"AutoMean", `windows?stream=@/0/A.angle&width=20s`},
		{"CircularMean", `windows?stream=@/0/A.angle&width=20s&mean=circular`},
	} {
		for _, prefix := range []string{"second", "day"} {
			timeQuery(test[0]+"/"+prefix, strings.ReplaceAll(test[1], "@", prefix))
		}
	}
	for _, prefix := range []string{"second", "day", "fleet", "plain-second", "plain-fleet"} {
		selection := "&tag=unit=V&prefix=" + prefix
		if !strings.HasSuffix(prefix, "fleet") {
			selection = "&stream=" + prefix + "/0/A.magnitude"
		}
		timeQuery("Windows/"+prefix, "batch/windows?max_windows=100"+selection)
		timeQuery("Latest/"+prefix, "latest?format=json"+selection)
		timeQuery("Completeness/"+prefix, "completeness?rate=120"+selection)
	}
	for _, test := range [][2]string{
		{"WindowsWithStatus", `batch/windows?max_windows=100&exclude_status=bad`},
		{"AbsoluteSags", `excursions?below=6480`},
		{"SagsOfAllStreams", `excursions?below=9000`},
		{"NominalSags", `excursions?below=0.9&relative_to=nominal&exclude_status=bad`},
		{"MedianSags", `excursions?below=0.9&relative_to=median&exclude_status=bad`},
	} {
		for _, prefix := range []string{"second", "day", "fleet"} {
			timeQuery(test[0]+"/"+prefix, test[1]+"&tag=unit=V&prefix="+prefix)
		}
	}
}
