# quiet-gateway-stays-abroad: a quiet gateway did not return to its own zone

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** A gateway with `InZone("east")` left its zone when the member there restarted. It then took one timestamp every 6 s. 70 s after the member was ready again, it still used another zone. 2 of 2 runs. The control passed.

**Cause.** The return needs a trial of three races, and only the caller's own batches are raced. Three things assumed a busy caller. A trial ended after 10 s, with or without batches. A race cost the tokens of 13 batches. And a frontend was proposed only if a roster came within a second of a batch, though rosters come every other second.

**Fix.** Only reviews with a batch count towards a trial's time. A quiet gateway gets the token for one race of a trial in each review. The next roster after any batch is used for balancing. The scene's gateway was home after 24 s, which is four of its requests.

**Failed tries.** The first change alone did nothing for the scene. With the first two, a simulated fleet returned, since its requests come at random times. The real gateway still did not: its period of 6 s always fell between the rosters. Moving home with no trial was not tried, as it would send gateways back to a sick frontend.

**Cost.** At most one more message a second from a gateway that sends under 13, during a trial. On a noisy network, 1 of 60 simulated gateways was abroad at the end in 2 of 4 other seeds. That was not traced.

**Test.** `TestQuietGatewaysReturnToTheirNamedZone`. Only the scene showed the third cause.
