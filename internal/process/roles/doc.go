// Package roles runs each server role in a real process. It connects the role's
// component to the system's scheduler, the network, the disk, the HTTP routes and the metrics.
package roles
