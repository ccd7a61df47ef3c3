package simulation

// Directed lists the scenarios that reach one rule each, through a sequence that is too rare for Swarm.
var Directed = []Scenario{}
