package s3proxy

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/workload"
)

func TestProfilesDelayAndRefuseTheirFractionsOfRequests(t *testing.T) {
	const requestCount = 20_000
	for name, expectedRefusals := range map[string]float64{"latency": 0, "slow-down": 0.3 * requestCount} {
		synctest.Test(t, func(t *testing.T) {
			proxy := handler{profile: *workload.S3Profiles[name], next: http.NotFoundHandler(), random: rand.New(rand.NewPCG(1, 0))}
			var delaysMs []int64
			outlierCount, refusalCount := 0, 0
			for range requestCount {
				response, startedAt := httptest.NewRecorder(), time.Now()
				proxy.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
				delay := time.Since(startedAt)
				if delay > 2*time.Second {
					outlierCount++
					delay -= 2 * time.Second
				}
				delaysMs = append(delaysMs, delay.Milliseconds())
				if response.Code == http.StatusServiceUnavailable {
					refusalCount++
					require.Contains(t, response.Body.String(), "<Code>SlowDown</Code>")
				}
			}
			require.Equal(t, []int64{20, 99}, []int64{slices.Min(delaysMs), slices.Max(delaysMs)})
			require.InDelta(t, 0.002*requestCount, outlierCount, 20)
			require.InDelta(t, expectedRefusals, refusalCount, expectedRefusals/20)
		})
	}
}
