//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

func (r *Replica) measureLog() (sizeBytes int) {
	directory, names := r.listFiles()
	for _, name := range names {
		if data, _ := vfs.ReadFile(directory, name); sharedlog.IsLogFile(name) {
			sizeBytes += len(data)
		}
	}
	return sizeBytes
}

// All servers lose power, so every replica abstains, and each seal needs all of them. One needs scanTime to read its log.
func TestScenarioStartOfAllServersDoesNotWaitForTheScanOfALog(t *testing.T) {
	const downtime, scanTime, maxStall = 2 * time.Second, 24 * time.Second, 8 * time.Second
	sites := MakeThreeSites(6*time.Millisecond, 36*time.Millisecond, 40*time.Millisecond)
	sites.HasSecondStore = true
	settings := MakeDefaultSettings().withSixMembers(sites)
	settings.NodeCount, settings.SensorCount, settings.SkipsDiskAudits = 6, 100, true
	settings.Node.FlushInterval, settings.Replica.LogFileBytes = 15*time.Second, 16<<10
	for name, revertedCount := range map[string]int{"intact disks": 0, "two old disks": 2} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, func(c *Cluster) {
				slow, reverted := c.Replicas[0], c.Replicas[1:1+revertedCount]
				c.Sleep(5 * time.Second)
				for _, replica := range reverted {
					replica.oldDisk = replica.disk.Clone()
				}
				c.Sleep(time.Second)
				for site := range sites.Count() {
					c.LoseSite(site, downtime)
				}
				for _, replica := range reverted {
					replica.revertDisk()
				}
				slow.logByteReadTime = scanTime / time.Duration(slow.measureLog())
				c.Sleep(downtime)
				start := c.Now()
				c.requireWithin(maxStall, "writes continue during the scan", func() string {
					return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= start })
				})
				c.Log("writes continue %v after the start", c.Now()-start)
				if slow.isCompleteMember() {
					c.Fail("the scan is slow", "%s is ready after %v, expected %v", slow.Name, c.Now()-start, scanTime)
				}
				slow.logByteReadTime = 0
				c.Sleep(scanTime / 2)
			})
		})
	}
}
